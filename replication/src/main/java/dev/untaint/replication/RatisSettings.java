package dev.untaint.replication;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis configuration of a replica. journal/replicated-log.md has the measurements behind the values. */
final class RatisSettings {
    /**
     * Twice a full entry. Ratis doubles its read buffer until an entry fits, and cannot skip the preallocated end of a
     * segment unless this limit exceeds that buffer.
     */
    static final SizeInBytes MAX_ENTRY_SIZE = SizeInBytes.valueOf(2L * EntryEncoder.MAX_PAYLOAD_BYTES + 4096);

    // A follower checks for a silent leader once per timeout, so it detects a failure within two of them.
    static final int MIN_ELECTION_TIMEOUT_MILLIS = 420;
    static final int MAX_ELECTION_TIMEOUT_MILLIS = 520;
    private static final int PREFERRED_FIRST_TIMEOUT_MILLIS = 100;
    private static final long MAX_SEGMENT_BYTES = 8L << 20;
    private static final long PREALLOCATED_BYTES = 1L << 20;

    private RatisSettings() {}

    static RaftProperties createProperties(ReplicaOptions options, Path storageDirectory) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RatisTransport.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));
        // Entries are never resubmitted, so the retry cache only costs heap.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);
        configureElections(properties, options.replica() == options.preferredLeader());
        configureLog(properties, Math.min(MAX_SEGMENT_BYTES, options.checkpointThresholdBytes()));
        return properties;
    }

    private static void configureElections(RaftProperties properties, boolean isPreferredLeader) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(MIN_ELECTION_TIMEOUT_MILLIS));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(MAX_ELECTION_TIMEOUT_MILLIS));
        int firstTimeoutMillis = isPreferredLeader ? PREFERRED_FIRST_TIMEOUT_MILLIS : MIN_ELECTION_TIMEOUT_MILLIS;
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, toDuration(firstTimeoutMillis));
        // Until its role changes, a candidate waits only this long for votes, which the voters must fsync first.
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, toDuration(MAX_ELECTION_TIMEOUT_MILLIS));
        // By default a deposed leader stays out of elections for 10 s, and a pause of 60 s closes the server.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, TimeDuration.ONE_SECOND);
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.ONE_DAY);
    }

    private static void configureLog(RaftProperties properties, long segmentBytes) {
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        // RatisSession passes one append request at a time, so Ratis need not order them on another thread.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 1);
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf(PREALLOCATED_BYTES));
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, MAX_ENTRY_SIZE);
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_SIZE.getSize() + 8));
    }

    static TimeDuration toDuration(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
