package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kivane/kivo/internal/cluster/config"
)

// integerValue reads an integer flag as the configuration files do. By itself, pflag reads 016 as 14.
type integerValue struct{ pflag.Value }

func (value integerValue) Set(text string) error {
	decimal, err := config.NormalizeInteger(text)
	if err != nil {
		return err
	}
	return value.Value.Set(decimal)
}

// wrapIntegerFlags applies integerValue to the flags of command and its descendants.
func wrapIntegerFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if kind := flag.Value.Type(); kind == "int" || kind == "uint" {
			flag.Value = integerValue{flag.Value}
		}
	})
	for _, child := range command.Commands() {
		wrapIntegerFlags(child)
	}
}
