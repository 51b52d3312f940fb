package dev.untaint.core.repair;

import dev.untaint.core.record.Value;

/** A field before the first write of a closure's member, if earlier closures had changed its {@code recorded} value. */
public record FieldBase(long serviceHash, String key, String field, Value recorded, Value clean) {}
