package dev.tideline.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpressionTextTest {
    /** Each level used to copy all the text beneath it, on the way back up, where no cancel is noticed. */
    @Test
    void deepNestingCostsNoMoreThanItsText() {
        Literal tail = new Literal("a".repeat(10_000), Type.TEXT);
        Expression nested = new Reference(0, Type.TEXT);
        for (int depth = 0; depth < 200; depth++) {
            nested = new Call(Function.CONCAT, List.of(nested, tail), Type.TEXT);
        }
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();
        String text = ExpressionText.of(nested, List.of("t"));
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(20L * text.length());
        assertThat(text).startsWith("concat(".repeat(200) + "t, 'aaa").endsWith("aaa')");
    }
}
