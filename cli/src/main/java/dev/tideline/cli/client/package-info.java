/** The client that the commands share, which shows rows as they arrive. */
package dev.tideline.cli.client;
