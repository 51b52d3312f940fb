package dev.untaint.benchmarks.profile;

import static dev.untaint.benchmarks.profile.InvalidProfileException.requirePositive;
import static dev.untaint.benchmarks.profile.InvalidProfileException.requireRange;

import dev.untaint.client.ApplyOption;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import dev.untaint.examples.tamberlo.Tamberlo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Every parameter of a benchmark run. Immutable, and valid once constructed. */
public record Profile(
        long seed,
        Cluster cluster,
        Population population,
        Traffic traffic,
        History history,
        Attack attack,
        Repair repair,
        Timing timing,
        Faults faults) {

    public Profile {
        if (faults.killsZone() && !(cluster.zoned() && Cluster.ZONES.contains(faults.killZone()))) {
            throw new InvalidProfileException("faults.kill_zone is %s, but needs cluster.zoned and one of %s"
                    .formatted(faults.killZone(), Cluster.ZONES));
        }
        // At least half of the history's commands are user requests, and each forged request replaces one.
        long slotCount = (long) ((attack.endShare() - attack.startShare()) * history.commands() / 2);
        if (attack.getForgedCount() > slotCount) {
            throw new InvalidProfileException(
                    "history.commands %d leaves room for %d forged requests, but the attack has %d"
                            .formatted(history.commands(), slotCount, attack.getForgedCount()));
        }
    }

    /**
     * The cluster to start.
     *
     * @param zoned whether the hosts are in the zones {@code zone-a}, {@code zone-b} and {@code zone-c}, in turn
     * @param shards the shard count of each service that does not have {@code defaultShards}
     */
    public record Cluster(
            int services,
            int logGroups,
            boolean zoned,
            int defaultShards,
            Map<String, Integer> shards,
            List<String> serviceJvmOptions,
            List<String> logJvmOptions) {
        public static final List<String> ZONES = List.of("zone-a", "zone-b", "zone-c");

        public Cluster {
            requirePositive("cluster.log_groups", logGroups);
            requirePositive("cluster.default_shards", defaultShards);
            List<String> names = Tamberlo.getServiceNames(services);
            shards.forEach((service, count) -> {
                if (!names.contains(service)) {
                    throw new InvalidProfileException("cluster.shards names the unknown service " + service);
                }
                requirePositive("cluster.shards." + service, count);
            });
        }

        /** Returns the shard count of every service. */
        public Map<String, Integer> resolveShardCounts() {
            var counts = new LinkedHashMap<String, Integer>();
            Tamberlo.getServiceNames(services)
                    .forEach(name -> counts.put(name, shards.getOrDefault(name, defaultShards)));
            return counts;
        }
    }

    /**
     * The marketplace's size.
     *
     * @param supportingKeys the number of keys of each supporting service
     */
    public record Population(int sellers, int listingsPerSeller, int buyers, int supportingKeys) {
        public Population {
            requirePositive("population.sellers", sellers);
            requireRange("population.listings_per_seller", listingsPerSeller, 1, 1_000);
            requirePositive("population.buyers", buyers);
            requirePositive("population.supporting_keys", supportingKeys);
        }
    }

    /**
     * The live traffic.
     *
     * @param configReadShare the share of requests that read the hot configuration field
     * @param keySkew the Zipf exponent over sellers, buyers and listings
     * @param catalogSkew the Zipf exponent over listings for catalogue reads
     * @param queryWeights the relative frequency of each query, by gateway handler
     * @param commandWeights the relative frequency of each command, by gateway handler
     */
    public record Traffic(
            int requestsPerSecond,
            int generatorThreads,
            double queryShare,
            double configReadShare,
            double keySkew,
            double catalogSkew,
            Calls calls,
            Map<String, Double> queryWeights,
            Map<String, Double> commandWeights) {
        public Traffic {
            requirePositive("traffic.requests_per_second", requestsPerSecond);
            requireRange("traffic.generator_threads", generatorThreads, 1, 256);
            requireRange("traffic.query_share", queryShare, 0, 1);
            requireRange("traffic.config_read_share", configReadShare, 0, 1);
            requirePositive("traffic.key_skew", keySkew);
            requirePositive("traffic.catalog_skew", catalogSkew);
        }
    }

    /**
     * The calls per user request, with the root and the calls of its child requests.
     *
     * @param deepShare the share of call trees with a depth drawn from {@code usualDepth + 2} to {@code maxDepth};
     *     the others have {@code usualDepth} or one more. A tree with too few calls is shallower.
     */
    public record Calls(double mean, int median, int p99, int usualDepth, int maxDepth, double deepShare) {
        public Calls {
            requireRange("traffic.calls.p99", p99, 2, 200);
            requireRange("traffic.calls.median", median, 1, p99 - 1);
            requireRange("traffic.calls.max_depth", maxDepth, 4, 60);
            requireRange("traffic.calls.usual_depth", usualDepth, 2, maxDepth - 2);
            requireRange("traffic.calls.deep_share", deepShare, 0, 1);
        }
    }

    /**
     * The history before the live traffic.
     *
     * @param commands the number of commands, with child requests
     * @param concurrency the number of requests in flight while it is loaded
     * @param generated whether it is written into the nodes' files before they start, with the records of queries,
     *     instead of being sent over HTTP. The remaining parameters apply only then.
     * @param commandsPerSecond the rate by which its records are dated
     * @param laterCommands further commands after the incident, which write its dirty fields but do not observe them
     * @param distinctQueries this many queries run, and their reads are then repeated with new ids
     */
    public record History(
            long commands,
            int concurrency,
            boolean generated,
            int commandsPerSecond,
            long laterCommands,
            int distinctQueries) {
        public History {
            requirePositive("history.commands", (double) commands);
            requireRange("history.concurrency", concurrency, 1, 50_000);
            requireRange("history.commands_per_second", commandsPerSecond, 1, 100_000);
            requireRange("history.later_commands", (double) laterCommands, 0, generated ? 1e12 : 0);
            requirePositive("history.distinct_queries", distinctQueries);
        }
    }

    /**
     * The forged requests, which are spread evenly over a part of the history.
     *
     * @param configField the one field that a forged write of the whole configuration changes
     * @param startShare the share of the history that precedes the first forged request
     * @param endShare the share of the history that precedes the last one
     */
    public record Attack(
            int payoutRates,
            int loyaltyBalances,
            int configWrites,
            String configField,
            double startShare,
            double endShare) {
        public Attack {
            requireRange("attack.payout_rates", payoutRates, 0, 10_000_000);
            requireRange("attack.loyalty_balances", loyaltyBalances, 0, 10_000_000);
            requireRange("attack.config_writes", configWrites, 0, 10_000_000);
            requirePositive("the number of forged requests", payoutRates + loyaltyBalances + configWrites);
            requireRange("attack.start_share", startShare, 0, 1);
            requireRange("attack.end_share", endShare, startShare, 1);
        }

        public int getForgedCount() {
            return payoutRates + loyaltyBalances + configWrites;
        }
    }

    /**
     * How the attack is undone.
     *
     * @param reconcilePayouts whether bank transfers have a reconciler, which keeps them in the ledger
     */
    public record Repair(RepairRequest.Mode mode, boolean reconcilePayouts) {
        public Repair {
            if (mode != RepairRequest.Mode.REMOVE && mode != RepairRequest.Mode.REPLAY) {
                throw new InvalidProfileException("repair.mode must be remove or replay, but is " + mode);
            }
        }

        /** Returns the request that undoes all commands of {@code principal}. */
        public RepairRequest createRequest(String principal) {
            return new RepairRequest(mode, Selector.ofPrincipal(principal), null, List.of());
        }

        /** Returns what an attack on Tamberlo can need. The verification checks which of them the repair requires. */
        public List<ApplyOption> listConfirmations() {
            return mode == RepairRequest.Mode.REPLAY
                    ? List.of(ApplyOption.ALLOW_COMPENSATIONS, ApplyOption.ALLOW_MOVED_REQUESTS)
                    : List.of();
        }
    }

    /**
     * The lengths of the phases with live traffic.
     *
     * @param rampSeconds the part of {@code warmupSeconds} in which the rate rises linearly from 0
     * @param baselineSeconds the measured period before the repair, after {@code warmupSeconds}
     * @param leadInSeconds the traffic before the repair is submitted
     * @param cooldownSeconds the traffic after it is done
     * @param summaryTimeoutSeconds if positive, a plan and its summary are timed before the repair
     */
    public record Timing(
            int warmupSeconds,
            int rampSeconds,
            int baselineSeconds,
            int leadInSeconds,
            int cooldownSeconds,
            int repairTimeoutSeconds,
            int summaryTimeoutSeconds) {
        public Timing {
            requirePositive("timing.warmup_seconds", warmupSeconds);
            requireRange("timing.ramp_seconds", rampSeconds, 0, warmupSeconds);
            requirePositive("timing.baseline_seconds", baselineSeconds);
            requirePositive("timing.lead_in_seconds", leadInSeconds);
            requirePositive("timing.cooldown_seconds", cooldownSeconds);
            requirePositive("timing.repair_timeout_seconds", repairTimeoutSeconds);
            requireRange("timing.summary_timeout_seconds", summaryTimeoutSeconds, 0, 86_400);
        }
    }

    /**
     * The nodes to kill {@code delayMillis} after the repair is submitted, and to start {@code downMillis} later.
     *
     * @param killZone a zone whose nodes are killed and stay down, or an empty string
     */
    public record Faults(
            boolean killLogLeader,
            boolean killCoordinator,
            boolean killHotKeyHosts,
            double killShardShare,
            String killZone,
            int delayMillis,
            int downMillis) {
        public Faults {
            requireRange("faults.kill_shard_share", killShardShare, 0, 1);
            if (!killZone.isEmpty() && (killLogLeader || killCoordinator || killHotKeyHosts || killShardShare > 0)) {
                throw new InvalidProfileException("faults.kill_zone excludes the other faults");
            }
            requireRange("faults.delay_millis", delayMillis, 0, 600_000);
            requireRange("faults.down_millis", downMillis, 0, 600_000);
        }

        public boolean killsAnyNode() {
            return killLogLeader || killCoordinator || killHotKeyHosts || killShardShare > 0 || killsZone();
        }

        public boolean killsZone() {
            return !killZone.isEmpty();
        }
    }
}
