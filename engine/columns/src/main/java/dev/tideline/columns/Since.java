package dev.tideline.columns;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The {@code Versions.REVISION} that added a component, a subtype or a constant to what is stored. A command that uses it
 * is refused until every node has that revision, since an earlier build would have to stop at it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface Since {
    int value();
}
