package dev.tideline.columns.kept;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FingerprintTableTest {
    private record Entry(Fingerprint key, int step) implements FingerprintTable.Keyed {
        @Override
        public boolean hasKey(long high, long low) {
            return key.equals(new Fingerprint(high, low));
        }
    }

    @Test
    void agreesWithAMapAsItGrowsAndShrinks() {
        FingerprintTable<Entry> table = new FingerprintTable<>();
        Map<Fingerprint, Entry> map = new LinkedHashMap<>();
        Random random = new Random(1);
        for (int step = 0; step < 60_000; step++) {
            Fingerprint key = new Fingerprint(random.nextInt(-50, 50) * 3L, random.nextInt(5));
            assertThat(table.get(key)).isEqualTo(map.get(key));
            int addedOfTen = step / 5000 % 3 * 5;
            if (random.nextInt(10) < addedOfTen) {
                Entry entry = new Entry(key, step);
                if (map.putIfAbsent(key, entry) == null) {
                    table.add(entry);
                }
            } else if (map.remove(key) != null) {
                table.remove(key);
            }
            assertThat(table.isEmpty()).isEqualTo(map.isEmpty());
        }
        assertThat(table.toList()).isEqualTo(List.copyOf(map.values()));
    }
}
