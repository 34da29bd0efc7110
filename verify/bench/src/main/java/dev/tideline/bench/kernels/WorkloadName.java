package dev.tideline.bench.kernels;

import dev.tideline.bench.workload.CustomerPortal;
import dev.tideline.bench.workload.Freight;
import dev.tideline.bench.workload.Haulier;
import dev.tideline.bench.workload.Kernels;
import dev.tideline.bench.workload.Papers;
import dev.tideline.bench.workload.Shop;
import dev.tideline.bench.workload.Tpch;
import dev.tideline.bench.workload.Workload;
import dev.tideline.bench.workload.tpcds.Tpcds;

enum WorkloadName {
    KERNELS,
    PORTAL,
    FEATURES,
    FLEET,
    FREIGHT,
    SHOP,
    PAPERS,
    TPCH,
    TPCDS;

    Workload workload(long rows, long seed) {
        return switch (this) {
            case KERNELS -> Kernels.workload(rows, seed);
            case PORTAL -> CustomerPortal.workload(rows, seed);
            case FEATURES -> CustomerPortal.features(rows, seed);
            case FLEET -> Haulier.workload(rows, seed);
            case FREIGHT -> Freight.workload(rows, seed);
            case SHOP -> Shop.workload(rows, seed);
            case PAPERS -> Papers.workload(rows, seed);
            case TPCH -> Tpch.workload(rows);
            case TPCDS -> Tpcds.workload(rows);
        };
    }
}
