package dev.untaint.backup.format;

import com.github.luben.zstd.Zstd;
import dev.untaint.backup.store.BackupStore;
import dev.untaint.config.ConfigJson;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.replication.CommandBatch;
import dev.untaint.replication.LogPosition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The backups of one cluster in a store. Each file's name has the SHA-256 of its content, and each read checks it.
 * Thread-safe.
 *
 * <pre>
 * cuts/2027-01-07/10-00-00.123-DIGEST.json    a {@link Manifest}, named after its cut's time in UTC
 * clusters/DIGEST                             the id of a cluster that has claimed the store
 * data/DI/DIGEST                              a {@link Blob}
 * </pre>
 */
public final class Repository implements AutoCloseable {
    private static final String CUTS_DIRECTORY = "cuts";
    private static final String CLUSTERS_DIRECTORY = "clusters";
    private static final DateTimeFormatter NAME_FORMAT = DateTimeFormatter.ofPattern(
                    "'" + CUTS_DIRECTORY + "/'uuuu-MM-dd/HH-mm-ss.SSS", Locale.ROOT)
            .withZone(ZoneOffset.UTC);
    private static final Pattern DAY_NAME = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
    private static final Pattern MANIFEST_NAME =
            Pattern.compile(CUTS_DIRECTORY + "/" + DAY_NAME + "/\\d\\d-\\d\\d-\\d\\d\\.\\d{3}-([0-9a-f]{64})\\.json");
    private static final int ZSTD_LEVEL = 1;

    private final BackupStore store;

    public Repository(BackupStore store) {
        this.store = store;
    }

    /** Returns the path or URL of the file {@code name}. */
    public String locateFile(String name) {
        return store.locateFile(name);
    }

    public boolean hasFile(String name) throws IOException {
        return store.findSize(name).isPresent();
    }

    /** Returns whether the file exists. Throws if it has another size than {@code sizeBytes}. */
    public boolean hasFile(String name, long sizeBytes) throws IOException {
        OptionalLong size = store.findSize(name);
        if (size.isPresent() && size.getAsLong() != sizeBytes) {
            throw new IOException("%s is corrupt: it has %d bytes, expected %d; delete it, or use another URL"
                    .formatted(store.locateFile(name), size.getAsLong(), sizeBytes));
        }
        return size.isPresent();
    }

    /**
     * Reserves the store for the backups of {@code clusterId}, and returns the name of the claim's file. Throws {@link
     * IllegalArgumentException} if it is another cluster's. Of two concurrent claims, at most one succeeds.
     */
    public String claimStore(String clusterId) throws IOException {
        byte[] content = clusterId.getBytes(StandardCharsets.UTF_8);
        String name = CLUSTERS_DIRECTORY + "/" + Blob.of(content).digest();
        requireOwner(clusterId);
        store.createFile(name, content);
        requireOwner(clusterId);
        return name;
    }

    /** Once there is a backup, the claim of a cluster that was refused does not count. */
    private void requireOwner(String clusterId) throws IOException {
        String newestName = findManifestName(null);
        for (String ownerId : newestName == null
                ? readClaims()
                : List.of(readManifest(newestName).clusterId())) {
            if (!ownerId.equals(clusterId)) {
                throw new IllegalArgumentException("%s has the backups of cluster %s, not of %s; use another URL"
                        .formatted(locateFile(""), ownerId, clusterId));
            }
        }
    }

    /** Returns the ids of the clusters that have claimed the store. */
    public List<String> readClaims() throws IOException {
        List<String> clusterIds = new ArrayList<>();
        for (String digest : store.listChildren(CLUSTERS_DIRECTORY)) {
            if (Blob.DIGEST.matcher(digest).matches()) {
                clusterIds.add(new String(readFile(CLUSTERS_DIRECTORY + "/" + digest, digest), StandardCharsets.UTF_8));
            }
        }
        return clusterIds;
    }

    /** Stores {@code content}, unless the store has it. */
    public Blob writeBlob(byte[] content) throws IOException {
        Blob blob = Blob.of(content);
        if (!hasBlob(blob)) {
            store.createFile(blob.getName(), content);
        }
        return blob;
    }

    /** Throws if the file has the wrong size, since it cannot be replaced. */
    public boolean hasBlob(Blob blob) throws IOException {
        return hasFile(blob.getName(), blob.sizeBytes());
    }

    public byte[] readBlob(Blob blob) throws IOException {
        return readFile(blob.getName(), blob.digest());
    }

    public Blob writeBase(Base base) throws IOException {
        return writeBlob(encodeJson(base));
    }

    public Base readBase(Blob blob) throws IOException {
        return decodeJson(blob.getName(), readBlob(blob), Base.class);
    }

    /** {@code encoded} is a {@link CommandBatch} that follows {@code after}. */
    public Manifest.Batch writeBatch(LogPosition after, byte[] encoded) throws IOException {
        return new Manifest.Batch(
                after,
                CommandBatch.readLastPosition(encoded),
                writeBlob(Zstd.compress(encoded, ZSTD_LEVEL)),
                encoded.length);
    }

    public CommandBatch readBatch(Manifest.Batch batch) throws IOException {
        return CommandBatch.decode(Zstd.decompress(readBlob(batch.blob()), batch.uncompressedBytes()));
    }

    /** Returns the manifest's name. */
    public String writeManifest(Manifest manifest) throws IOException {
        byte[] content = encodeJson(manifest);
        String name =
                formatPrefix(manifest.timeMillis()) + "-" + Blob.of(content).digest() + ".json";
        store.createFile(name, content);
        return name;
    }

    /** Returns the size of the file that {@link #writeManifest} writes. */
    public static long computeSizeBytes(Manifest manifest) {
        return encodeJson(manifest).length;
    }

    public Manifest readManifest(String name) throws IOException {
        Matcher matcher = MANIFEST_NAME.matcher(name);
        if (!matcher.matches()) {
            throw new IOException(name + " is not the name of a manifest");
        }
        byte[] content = readFile(name, matcher.group(1));
        int version =
                decodeJson(name, content, JsonNode.class).path("format_version").asInt(0);
        if (version != Manifest.FORMAT_VERSION) {
            throw new IOException("%s has format version %d, but this release reads only %d"
                    .formatted(store.locateFile(name), version, Manifest.FORMAT_VERSION));
        }
        return decodeJson(name, content, Manifest.class);
    }

    /** Returns the name of the newest manifest whose cut is not after {@code time}, or of the newest of all. */
    public @Nullable String findManifestName(@Nullable Instant time) throws IOException {
        // A tilde sorts after every character of a name.
        String bound = (time == null ? "" : formatPrefix(time.toEpochMilli())) + "~";
        for (String day : listDays().reversed()) {
            if (day.compareTo(bound) < 0) {
                for (String name : listManifestNames(day).reversed()) {
                    if (name.compareTo(bound) < 0) {
                        return name;
                    }
                }
            }
        }
        return null;
    }

    /** As {@link #findManifestName}, but throws if there is none. */
    public String getManifestName(@Nullable Instant time) throws IOException {
        String name = findManifestName(time);
        if (name == null) {
            throw new IOException(store.locateFile(CUTS_DIRECTORY) + " has no complete backup"
                    + (time == null ? "" : " from " + time + " or earlier"));
        }
        return name;
    }

    /** Returns the names of all manifests, the oldest first. */
    public List<String> listManifestNames() throws IOException {
        List<String> names = new ArrayList<>();
        for (String day : listDays()) {
            names.addAll(listManifestNames(day));
        }
        return names;
    }

    private List<String> listDays() throws IOException {
        return store.listChildren(CUTS_DIRECTORY).stream()
                .filter(DAY_NAME.asMatchPredicate())
                .map(day -> CUTS_DIRECTORY + "/" + day)
                .toList();
    }

    private List<String> listManifestNames(String day) throws IOException {
        return store.listChildren(day).stream()
                .map(name -> day + "/" + name)
                .filter(MANIFEST_NAME.asMatchPredicate())
                .toList();
    }

    private static String formatPrefix(long timeMillis) {
        return NAME_FORMAT.format(Instant.ofEpochMilli(timeMillis));
    }

    private byte[] readFile(String name, String digest) throws IOException {
        byte[] content = store.findContent(name);
        if (content == null) {
            throw new IOException("the backup is incomplete: " + store.locateFile(name) + " is missing");
        } else if (!Blob.of(content).digest().equals(digest)) {
            throw new IOException("the backup is corrupt: " + store.locateFile(name) + " does not match its digest");
        }
        return content;
    }

    private static byte[] encodeJson(Object value) {
        return ConfigJson.toObject(value).toString().getBytes(StandardCharsets.UTF_8);
    }

    private <T> T decodeJson(String name, byte[] content, Class<T> type) throws IOException {
        try {
            return ConfigJson.convert(JsonMapper.shared().readTree(content), type);
        } catch (JacksonException | InvalidConfigException error) {
            throw new IOException("cannot decode " + store.locateFile(name) + ": " + error.getMessage(), error);
        }
    }

    @Override
    public void close() {
        store.close();
    }
}
