package dev.untaint.model.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record, or all records of a sealed type, as encoded in the wire format of Protocol Buffers, with everything
 * in them. Components are identified by their names, so their order is free. A reader skips an unknown component, and
 * gives a missing one the value that {@link Since} describes.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Evolvable {
    /** The subtypes that are too frequent or too large, and stay positional. */
    Class<?>[] except() default {};
}
