/** The demo's races between Tideline and the conventional way. */
package dev.tideline.bench.demo;
