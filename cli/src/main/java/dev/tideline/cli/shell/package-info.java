/** The interactive SQL shell. */
package dev.tideline.cli.shell;
