package dev.untaint.config;

/**
 * A backup that a cluster descends from, whose cause tokens it accepts.
 *
 * @param idLimitMillis no id in the backup is later
 * @param epoch that of the backup's last repair
 */
public record RestoreSource(String clusterId, long idLimitMillis, int epoch) {}
