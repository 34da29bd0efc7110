package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.wire.Codec;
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

    /** The log of 2751fc384 has digests of such bytes, in which a VARCHAR(n) has no mark. */
    @Test
    void anOldColumnWithALimitKeepsItsBytes() {
        Codec<Column> codec = Codec.of(Column.class);
        byte[] limited = codec.encode(new Column("v", Type.TEXT, true, 5));

        assertThat(limited).isNotEqualTo(codec.encode(new Column("v", Type.VARCHAR, true, 5)));
        assertThat(codec.encode(codec.decode(limited))).isEqualTo(limited);
        assertThat(codec.decode(limited).declaredType().isVarchar()).isTrue();
    }
}
