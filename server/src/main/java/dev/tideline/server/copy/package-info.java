/** COPY's text, CSV and batch formats. */
package dev.tideline.server.copy;
