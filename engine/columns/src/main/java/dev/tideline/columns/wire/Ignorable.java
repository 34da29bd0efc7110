package dev.tideline.columns.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * A component of a message that a build which does not know it may skip: a hint or a measurement, and never anything
 * that could change an answer. Stored records cannot have one, since a replica that skipped it would differ from the rest.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Ignorable {}
