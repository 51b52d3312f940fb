package dev.untaint.benchmarks.breakdown;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads the kernel's counters of a whole machine: the cores that this process may use, all physical disks, and one
 * network interface. Thread-safe.
 */
record MachineCounters(Path procDirectory, BitSet cores, Set<String> disks, String interfaceName) {
    private static final Pattern SEPARATOR = Pattern.compile("[\\s:]+");
    private static final long MICROS_PER_TICK = 10_000;
    private static final long SECTOR_BYTES = 512;
    private static final Map<String, String> STALL_COUNTERS =
            Map.of("cpu", Counters.CPU_STALL, "io", Counters.IO_STALL, "memory", Counters.MEMORY_STALL);

    /** Counts the traffic of the interface that has the address of {@code host}, and so none twice in a tunnel. */
    static MachineCounters create(String host) throws IOException {
        NetworkInterface networkInterface = NetworkInterface.getByInetAddress(InetAddress.getByName(host));
        String status = Files.readString(Path.of("/proc/self/status"));
        try (Stream<Path> devices = Files.list(Path.of("/sys/block"))) {
            return new MachineCounters(
                    Path.of("/proc"),
                    parseCores(status.replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1")),
                    devices.filter(device -> Files.exists(device.resolve("device")))
                            .map(device -> device.getFileName().toString())
                            .collect(Collectors.toSet()),
                    networkInterface == null ? "lo" : networkInterface.getName());
        }
    }

    /** Parses a list such as {@code 0-3,8}. */
    static BitSet parseCores(String list) {
        BitSet cores = new BitSet();
        for (String range : list.split(",", -1)) {
            String[] ends = range.split("-", -1);
            cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
        return cores;
    }

    Map<String, Long> readCounters() throws IOException {
        Map<String, Long> values = new HashMap<>();
        for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                addCore(splitFields(line), values);
            }
        }
        for (String line : Files.readAllLines(procDirectory.resolve("diskstats"))) {
            String[] fields = splitFields(line);
            if (disks.contains(fields[2])) {
                addFields(values, Counters.DISK_READS, 1, fields, 3);
                addFields(values, Counters.DISK_READ_BYTES, SECTOR_BYTES, fields, 5);
                addFields(values, Counters.DISK_WRITTEN_BYTES, SECTOR_BYTES, fields, 9);
                addFields(values, Counters.DISK_BUSY, 1_000, fields, 12);
            }
        }
        for (String line : Files.readAllLines(procDirectory.resolve("net/dev"))) {
            String[] fields = splitFields(line);
            if (fields[0].equals(interfaceName)) {
                addFields(values, Counters.RECEIVED_BYTES, 1, fields, 1);
                addFields(values, Counters.SENT_BYTES, 1, fields, 9);
                addFields(values, Counters.PACKETS, 1, fields, 2, 10);
            }
        }
        for (Map.Entry<String, String> stall : STALL_COUNTERS.entrySet()) {
            try {
                String line = Files.readAllLines(procDirectory.resolve("pressure/" + stall.getKey()))
                        .getFirst();
                values.put(stall.getValue(), Long.parseLong(line.substring(line.lastIndexOf('=') + 1)));
            } catch (IOException _) {
                break; // The kernel keeps no pressure stall times.
            }
        }
        return values;
    }

    private void addCore(String[] fields, Map<String, Long> values) {
        if (cores.get(Integer.parseInt(fields[0].substring("cpu".length())))) {
            addFields(values, Counters.CPU_USER, MICROS_PER_TICK, fields, 1, 2);
            addFields(values, Counters.CPU_SYSTEM, MICROS_PER_TICK, fields, 3);
            addFields(values, Counters.CPU_IDLE, MICROS_PER_TICK, fields, 4);
            addFields(values, Counters.CPU_IO_WAIT, MICROS_PER_TICK, fields, 5);
            addFields(values, Counters.CPU_INTERRUPT, MICROS_PER_TICK, fields, 6, 7);
            addFields(values, Counters.CPU_STEAL, MICROS_PER_TICK, fields, 8);
        }
    }

    private static void addFields(Map<String, Long> values, String name, long scale, String[] fields, int... indexes) {
        for (int index : indexes) {
            values.merge(name, scale * Long.parseLong(fields[index]), Long::sum);
        }
    }

    private static String[] splitFields(String line) {
        return SEPARATOR.split(line.strip(), -1);
    }
}
