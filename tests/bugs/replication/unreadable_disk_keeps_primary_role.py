# flags: long
"""A primary whose disk fails every read logs "the storage engine is damaged", but keeps its role and answers transactions with 58030.

It steps down only when the next engine sync fails, after up to engine_sync_interval_ms (30 s).

Cause: PipelineSupervisor::RepairEngine (src/commit/pipeline_supervisor.cc) reads `durable_point` from the failed disk to learn whether the node has
peers. It returns that read error, twice a second, before it reaches RestartPipeline.

--control fails only the reads of engine/, which moves the role in about 2 s.
"""
import sys

from history_support import check_handover_after_read_fault, enter_private_namespaces

enter_private_namespaces()
sys.exit(not check_handover_after_read_fault("fail", "*/engine/*" if "--control" in sys.argv else "*", wait_seconds=15))
