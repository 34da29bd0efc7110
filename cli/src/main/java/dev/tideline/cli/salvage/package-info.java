/** Reads a table's rows straight from nodes' folders, when its catalog no longer lists the files that hold them. */
package dev.tideline.cli.salvage;
