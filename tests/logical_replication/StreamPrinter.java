import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** Prints each message of a slot in Base64. Resumes after the last commit when disconnected. */
public class StreamPrinter {
  public static void main(String[] arguments) throws InterruptedException {
    LogSequenceNumber endLsn = LogSequenceNumber.INVALID_LSN;
    while (true) {
      try (Connection connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
        PGReplicationStream stream = connection.unwrap(PGConnection.class).getReplicationAPI()
            .replicationStream().logical().withSlotName(arguments[3]).withStartPosition(endLsn)
            .withSlotOption("proto_version", 1).withSlotOption("publication_names", "capture")
            .withSlotOption("messages", true).start();
        for (ByteBuffer buffer; (buffer = stream.read()) != null; ) {
          byte[] message = new byte[buffer.remaining()];
          buffer.get(message);
          System.out.println(Base64.getEncoder().encodeToString(message));
          if (message[0] == 'C') {
            endLsn = stream.getLastReceiveLSN();
            stream.setFlushedLSN(endLsn);
            stream.forceUpdateStatus();
          }
        }
      } catch (SQLException error) {
        System.err.println(error);
        Thread.sleep(100);
      }
    }
  }
}
