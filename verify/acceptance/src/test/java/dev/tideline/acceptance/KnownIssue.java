package dev.tideline.acceptance;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test of a bug that is still open, and is in docs/operate/known-issues.md. The test asserts what is promised,
 * and is expected to fail. It is reported as skipped while it fails for the stated reason. Any other failure fails the
 * build, and so does passing, so that the mark goes when the bug does.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssue.ExpectedFailure.class)
public @interface KnownIssue {
    /** The bug's file in the journal, without ".md". */
    String name();

    /** Text that the failure's message holds. */
    String failsWith();

    final class ExpectedFailure implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            KnownIssue issue = method.getExecutable().getAnnotation(KnownIssue.class);
            try {
                test.proceed();
            } catch (Exception | AssertionError failure) {
                if (!String.valueOf(failure.getMessage()).contains(issue.failsWith())) {
                    throw failure;
                }
                Assumptions.abort("Known issue " + issue.name() + ": " + failure.getMessage());
            }
            throw new AssertionError(
                    issue.name() + " no longer shows. Remove this @KnownIssue, and its line in the known issues.");
        }
    }
}
