package dev.untaint.server.replica;

import dev.untaint.control.group.OldPolicyReader;
import dev.untaint.model.repair.Policy;
import dev.untaint.replication.ReplicaOptions;
import dev.untaint.replication.StoredLog;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses data in which release 0.2.0 or an earlier one has left a resubmission unfinished. It changes no file, so that
 * release can still open the data and finish it.
 */
final class OldResubmissionCheck {
    private static final Logger LOG = LoggerFactory.getLogger(OldResubmissionCheck.class);

    private OldResubmissionCheck() {}

    static void requireFinished(ReplicaOptions groupOptions) throws IOException {
        if (isUnfinished(groupOptions)) {
            throw new IOException(groupOptions.directory() + " has an unfinished resubmission. Finish it with the"
                    + " release that started it, or set abandon_old_resubmission");
        }
    }

    private static boolean isUnfinished(ReplicaOptions options) {
        try {
            StoredLog log = new StoredLog(options);
            Path stateDirectory = log.findStateDirectory();
            OldPolicyReader reader = new OldPolicyReader(
                    stateDirectory == null ? Policy.EMPTY : GroupSnapshotFiles.readPolicy(stateDirectory));
            return log.visitCommands(reader::readCommand) && reader.getPolicy().resubmission() != null;
        } catch (IOException | RuntimeException error) {
            // The replica reports or repairs such files, and its intact peers make this check.
            LOG.info("Cannot check {} for an unfinished resubmission: {}", options.directory(), error.toString());
            return false;
        }
    }
}
