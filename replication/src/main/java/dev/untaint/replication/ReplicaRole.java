package dev.untaint.replication;

/** What a replica currently does in its group. */
public enum ReplicaRole {
    /** Neither votes nor leads, because its disk may lack entries that it once acknowledged. */
    RECOVERING,
    FOLLOWER,
    CANDIDATE,
    LEADER
}
