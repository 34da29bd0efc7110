package dev.tideline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DiskStatusTest {
    @Test
    void aNodeWhoseDisksAreAllFullIsATrouble() {
        var status = new DiskStatus(List.of(disk("0", "full"), disk("0", "ok"), disk("1", "full"), disk("1", "full")));
        assertThat(status.troubles()).containsExactly("nodes with no room: 1");
    }

    private static DiskStatus.Disk disk(String node, String state) {
        return new DiskStatus.Disk(node, "0", "/disk", state, "", 0, 0, 0);
    }
}
