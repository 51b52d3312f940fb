package dev.untaint.model.store;

import java.nio.ByteBuffer;

/** The kinds of entries in a store. The first byte of an entry's key names its table. */
public enum Table {
    /** By key and field name: a {@link StoredField}. */
    FIELD('F'),
    /** By child id: a {@link StoredSend}. */
    SEND('S'),
    /** By effect id: a {@link StoredEffect} that is neither executed nor resolved. */
    EFFECT('E'),
    /** By effect id: an empty value, if the pending effect has an attempt record, or as a tombstone. */
    ATTEMPT('A'),
    /** By child id: a {@link StoredMarker}. */
    MARKER('M'),
    /** By sender shard id: the watermark, as a number. */
    WATERMARK('W'),
    /** By child id: the summary of an interrupted child request that this shard has sent. */
    INTERRUPTED('I'),
    /** The resumable calls, except the roots of clients' commands. See {@link JournalLayout}. */
    CALL('C'),
    CALL_STEP('J'),
    KEYED_COMMAND('T'),
    IDEMPOTENCY_KEY('K'),
    KEYED_EFFECT('Y'),
    UNREVERSED_EFFECT('X'),
    OPEN_STEP('N'),
    DEFERRED_EMIT('D'),
    DEFERRED_EFFECT('d'),
    /** What repairs have done about effects. See {@link PairingLayout}. */
    PAIRED_EFFECT('P'),
    PAIRED_EMIT('H'),
    RECONCILIATION('Z'),
    IRREVERSIBLE_BATCH('B'),
    EFFECT_STATUS('G'),
    /** By effect id: a {@link ListedEmit}. */
    LISTED_EMIT('O'),
    /** By its id in the corrected history: a child request that a repair holds. */
    HELD_CHILD('h'),
    /** By one of the {@code CLOCK_} constants of {@link StoreLayout}: a number. */
    CLOCK('L'),
    /** Like {@link #STARTED_VERSION}, for {@code CodeDeployed} records. */
    CODE_VERSION('V'),
    /** By the timestamp of its deployment: a version of the service, in UTF-8. */
    STARTED_VERSION('b'),
    /** The order of the entries that a shard has spilled from memory. It is the only table that no record changes. */
    QUEUE('Q'),
    /** By one of the {@code REPAIR_} constants of {@link StoreLayout}: a number. */
    REPAIR('R'),
    /** Unused. Stores of earlier releases may have one entry, which nothing reads. */
    RESUBMISSION('U');

    private final byte tag;

    Table(char tag) {
        this.tag = (byte) tag;
    }

    public byte[] getPrefix() {
        return new byte[] {tag};
    }

    /** Returns the key of entry {@code id}, in any table but {@link #FIELD}. */
    public byte[] createKey(long id) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(tag).putLong(id).array();
    }

    /** The inverse of {@link #createKey}. */
    public static long parseId(byte[] key) {
        return ByteBuffer.wrap(key).getLong(1);
    }

    byte getTag() {
        return tag;
    }
}
