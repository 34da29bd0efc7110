package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.wire.Shapes;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableDefinitionTest {
    /** Otherwise one node would refuse a commit that another saves. Sort a new one before its digest is taken, and list it here. */
    @Test
    void holdsNothingWhoseOrderMayDifferBetweenNodes() {
        assertThat(Shapes.of(List.of(TableDefinition.class)).stream()
                        .flatMap(shape -> shape.members().stream())
                        .filter(member -> member.contains("Set<") || member.contains("Map<"))
                        .map(member -> member.substring(member.lastIndexOf(' ') + 1)))
                .containsExactlyInAnyOrder("comments", "defaults");
    }
}
