"""The presets with weeks of payments, such as `card_window`.

    workload                  the parameters that define a preset
    profiles, population      its fraud patterns, legitimate segments, banks and counterparties
    events                    each row's label, member, day and profile
    rows                      each row's latent traits, counterparty, channel and amount
    cards, transfers, pilot   each preset's parameters, and its columns
    writing                   the files

A change in the order of any random draws changes the tables behind the documented results.
"""
