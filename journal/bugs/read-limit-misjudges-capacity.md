# The read limit takes the load for the disk's capacity

## Found by

An independent model tester (second fixes of the handover policy), within 11 minutes. The developer knew the first and the last row.

## Symptom

"Before" is 41c7ad7c, which has no read limit. It hands over from these slow disks, and also from equal, healthy ones.

| Open reproduction in `resources/` | Now | Before |
|---|---|---|
| `volume_slow_before_first_reads_keeps_role` | No handover at 450 IOPS; about 17 s at 300 | Not measured |
| `iops_loss_under_moderate_reads_keeps_role` | No handover in 25 s at 450 IOPS; 18.3 s at 300 | 1.7 s; 1.4 s |
| `shared_iops_loss_deposes_primary` | A needless handover | The same |
| `replica_reads_delay_commits` | Median commit of 130 ms | 257 ms |
| `throttled_primary_keeps_role_on_short_stalls` | No handover | 3.5 s |

## Cause

The limit keeps the log fast on a slow volume, which removes the only evidence for a handover. The volume's peak read rate restores that evidence, but it measures the load, not the capacity, and says nothing about the replicas' volumes.
Only a primary's handover policy lowers the limit. Under a CPU quota, a short stall of the disk looks like a wait for the CPU.

## Fix

None, for lack of time. The first two rows and the last violate the rule that no fix delays the handover from a slow disk. The guards stay because the old bug was worse: plain reads deposed each healthy primary in turn, up to nine times in 70 s.

| Version | How it was broken |
|---|---|
| A limit for a target latency (b45da7f5) | A volume that fell to 300 IOPS kept the role, and 15 ms syncs cut reads to an eighth |
| The limit follows the peak rate (90527e0b) | The table above |

Untried: while its reads wait, the primary asks the replicas for a short burst of cold reads, and compares the rates. That would measure the capacity that both versions infer.

## Cost

A primary on such a volume serves reads at its rate until the operator promotes another node.
