package dev.tideline.bench.tally;

import static dev.tideline.bench.tally.Columns.fraction;
import static dev.tideline.bench.tally.Columns.timestamp;

import dev.tideline.columns.Batch;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** The mix's queries over sensor_events. */
final class SensorTallies {
    static final long DAY_MICROS = 86_400_000_000L;

    record Rows(
            int size,
            long[] sensor,
            long[] time,
            long[] shipment,
            int[] firmware,
            double[] celsius,
            double[] shock,
            long[] battery) {
        static Rows of(Batch batch) {
            Columns in = new Columns(batch);
            return new Rows(
                    batch.size(),
                    in.longs(0),
                    in.longs(1),
                    in.longs(2),
                    in.numbered(3, Columns::suffix),
                    in.doubles(4),
                    in.doubles(5),
                    in.longs(6));
        }
    }

    private record Reading(long sensor, long time, long shipment, double celsius, double shock, long battery) {}

    private SensorTallies() {}

    static List<OnePassTally<Rows>> all() {
        return List.of(filterShocks(), averageByFirmware(), maximumBySensor(), overheated());
    }

    /** Half of chain_shock_to_customer: each shipment's worst shock, rounded up, which keeps its order against whole numbers. */
    static OnePassTally<Rows> worstShocks(byte[] byShipment) {
        return new OnePassTally<>(
                "",
                rows -> {
                    for (int row = 0; row < rows.size; row++) {
                        if (rows.shock[row] > 1) {
                            int shipment = (int) rows.shipment[row];
                            byShipment[shipment] = (byte) Math.max(
                                    byShipment[shipment], Math.min(Math.ceil(rows.shock[row]), Byte.MAX_VALUE));
                        }
                    }
                },
                (_, _) -> {});
    }

    private static OnePassTally<Rows> filterShocks() {
        List<Reading> shocks = new ArrayList<>();
        return new OnePassTally<>("filter_shocks", keep(Rows::shock, 2, shocks), (parameters, out) -> {
            int least = parameters.number();
            long from = LocalDate.parse(parameters.texts().get(1)).toEpochDay() * DAY_MICROS;
            shocks.stream()
                    .filter(reading ->
                            reading.shock > least && reading.time >= from && reading.time < from + 7 * DAY_MICROS)
                    .forEach(reading -> out.row(reading.sensor, timestamp(reading.time), fraction(reading.shock)));
        });
    }

    private static OnePassTally<Rows> averageByFirmware() {
        int versions = 12;
        DoubleCube celsius = new DoubleCube(versions, 101);
        return new OnePassTally<>(
                "avg_by_firmware",
                rows -> {
                    for (int row = 0; row < rows.size; row++) {
                        celsius.add(rows.firmware[row], rows.battery[row], rows.celsius[row]);
                    }
                },
                (parameters, out) -> {
                    for (int version = 0; version < versions; version++) {
                        long count = celsius.countAbove(version, parameters.number());
                        if (count != Cube.EMPTY) {
                            out.row("v" + version, celsius.quotientAbove(version, parameters.number(), count));
                        }
                    }
                });
    }

    private static OnePassTally<Rows> maximumBySensor() {
        List<Reading> hot = new ArrayList<>();
        return new OnePassTally<>("max_by_sensor", keep(Rows::celsius, 35, hot), (parameters, out) -> {
            Map<Long, Double> hottest = new HashMap<>();
            hot.stream()
                    .filter(reading -> reading.battery < parameters.number())
                    .forEach(reading -> hottest.merge(reading.sensor, reading.celsius, Math::max));
            hottest.forEach((sensor, celsius) -> out.row(sensor, fraction(celsius)));
        });
    }

    private static OnePassTally<Rows> overheated() {
        List<Reading> hot = new ArrayList<>();
        return new OnePassTally<>(
                "overheated",
                keep(Rows::celsius, 35, hot),
                (parameters, out) -> hot.stream()
                        .filter(reading -> reading.celsius > parameters.number())
                        .map(Reading::shipment)
                        .distinct()
                        .forEach(out::row));
    }

    private static Consumer<Rows> keep(Function<Rows, double[]> column, double above, List<Reading> kept) {
        return rows -> {
            double[] values = column.apply(rows);
            for (int row = 0; row < rows.size; row++) {
                if (values[row] > above) {
                    kept.add(new Reading(
                            rows.sensor[row],
                            rows.time[row],
                            rows.shipment[row],
                            rows.celsius[row],
                            rows.shock[row],
                            rows.battery[row]));
                }
            }
        };
    }
}
