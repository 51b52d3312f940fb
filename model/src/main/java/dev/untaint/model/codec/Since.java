package dev.untaint.model.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component that data of an earlier schema version lacks. Such data decodes as if the component were one
 * zero byte: 0, false, an empty string, array or list, the first enum constant, or null. A component of a record or
 * sealed type must therefore be nullable.
 *
 * <p>It takes effect only where the version is stored: in snapshot files, behind a {@link VersionedCodec}, and in a
 * {@link SelfVersioned} record.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
    /** The first schema version that has the component. */
    int value();
}
