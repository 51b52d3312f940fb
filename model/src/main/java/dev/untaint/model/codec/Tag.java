package dev.untaint.model.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The number that identifies a record within a sealed type. It is part of the format, so it never changes. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Tag {
    /** From 0 to 255, and below 127 for log commands and stream records, whose first byte can be a header. */
    int value();
}
